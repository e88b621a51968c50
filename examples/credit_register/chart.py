"""Draws percentages as groups of horizontal bars, in SVG."""

from pathlib import Path
from xml.etree.ElementTree import Element, ElementTree, SubElement

COLORS = ["#9ecae1", "#4292c6", "#084594"]
BAR_LEFT, MAX_BAR_WIDTH, ROW_HEIGHT = 215, 370, 22


def add_element(parent: Element, tag: str, text: str = "", **attributes: object) -> None:
    SubElement(
        parent, tag, {key.replace("_", "-"): str(value) for key, value in attributes.items()}
    ).text = text


def write_chart(path: Path, title: str, groups: dict[str, dict[str, float]]) -> None:
    """`groups` has each bar's percentage by the label of its group, and then by its own."""
    svg = Element("svg", xmlns="http://www.w3.org/2000/svg", style="font: 14px sans-serif; background: white")
    add_element(svg, "text", title, x=16, y=30, font_size=17, font_weight="bold")
    maximum = max(percent for bars in groups.values() for percent in bars.values()) or 1
    y = 66
    for group, bars in groups.items():
        add_element(svg, "text", group, x=16, y=y)
        for index, (label, percent) in enumerate(bars.items()):
            width = round(MAX_BAR_WIDTH * percent / maximum)
            color = COLORS[index % len(COLORS)]
            add_element(svg, "text", label, x=BAR_LEFT - 8, y=y, text_anchor="end", fill="#555", font_size=12)
            add_element(svg, "rect", x=BAR_LEFT, y=y - 14, width=width, height=ROW_HEIGHT - 3, fill=color)
            add_element(svg, "text", f"{percent:.1f}%", x=BAR_LEFT + width + 6, y=y)
            y += ROW_HEIGHT
        y += ROW_HEIGHT // 2
    svg.attrib.update(width="660", height=str(y - ROW_HEIGHT // 2))
    ElementTree(svg).write(path, encoding="unicode")
