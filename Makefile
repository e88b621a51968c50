# Needs only make and one of micromamba, mamba or conda. Every other tool is installed into ./.env.

BIN := .env/bin
CONDA ?= $(shell command -v micromamba || command -v mamba || command -v conda)
# One job per core, but at most one per 2 GiB of MEMORY_PERCENT of the memory.
MEMORY_PERCENT ?= 100
JOBS ?= $(shell awk -v cores=$$(nproc) '/^MemTotal/ { jobs = int($$2 * $(MEMORY_PERCENT) / 100 / 2097152); \
          print (jobs < 1 ? 1 : jobs < cores ? jobs : cores) }' /proc/meminfo)
# An end-to-end test runs a federation, which takes up to three cores.
PYTEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
CPP_FILES = $(shell find src tests benchmarks -name '*.cc' -o -name '*.h')
# A regular expression: `make tidy TIDY_FILES=src/net/` runs clang-tidy on that directory only.
TIDY_FILES ?= .

.PHONY: build test demo credit-register package lint check-format check-python tidy format sanitize build-sanitize environment connectors clean
.NOTPARALLEL:

build: build/release/build.ninja
	$(BIN)/cmake --build build/release -j $(JOBS) --target tercet

test: build/release/build.ninja connectors
	$(BIN)/cmake --build build/release -j $(JOBS)
	$(BIN)/ctest --test-dir build/release -j $(JOBS) --output-on-failure
	$(BIN)/python -m pytest -n $(PYTEST_JOBS) --dist loadgroup

demo: build
	$(BIN)/python benchmarks/nightly.py --rows 240000 --output-directory build/demo

credit-register: build build/connectors/adbc/environment.yml
	$(BIN)/python examples/credit_register/run_register.py

package: build
	$(BIN)/cpack --config build/release/CPackConfig.cmake -B build/package
	mkdir -p dist && mv build/package/tercet-*.tar.gz dist/

# The unit tests and a small end-to-end run, under AddressSanitizer and UndefinedBehaviorSanitizer.
sanitize: build-sanitize
	$(BIN)/ctest --test-dir build/sanitize -j $(JOBS) --output-on-failure
	$(BIN)/python -m pytest -m smoke --executable=build/sanitize/bin/tercet

build-sanitize: build/sanitize/build.ninja
	$(BIN)/cmake --build build/sanitize -j $(JOBS)

lint: check-format check-python tidy

check-format: environment
	@$(BIN)/clang-format --dry-run --Werror --ferror-limit=1 $(CPP_FILES)
	$(BIN)/ruff format --check

check-python: environment
	$(BIN)/ruff check
	$(BIN)/mypy

# Its own build directory lets it run concurrently with a build.
tidy: build/tidy/build.ninja
	$(BIN)/cmake --build build/tidy --target build_id
	$(BIN)/python $(BIN)/run-clang-tidy -quiet -hide-progress -j $(JOBS) -p build/tidy \
	  -clang-tidy-binary $(BIN)/clang-tidy -extra-arg=-Wno-unknown-warning-option \
	  "-extra-arg=--gcc-toolchain=$(CURDIR)/.env" -extra-arg=--target=x86_64-conda-linux-gnu \
	  "-extra-arg=--sysroot=$(CURDIR)/.env/x86_64-conda-linux-gnu/sysroot" '$(TIDY_FILES)'

format: environment
	@$(BIN)/clang-format -i $(CPP_FILES)
	$(BIN)/ruff format

clean:
	rm -rf build dist

build/%/build.ninja: CMakePresets.json | environment
	$(BIN)/cmake --preset $*

# The libraries of `snapshot add --source` need three versions of Python (journal/external_sources.md).
connectors: $(foreach name,adbc iceberg storage,build/connectors/$(name)/environment.yml)

build/connectors/%/environment.yml: src/connectors/environments/%.yml
	rm -rf $(@D)
	CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true "$(CONDA)" env create --quiet --prefix "$(CURDIR)/$(@D)" --file $<
	cp $< $@

# A symbolic link points to an environment that several checkouts share, and is left as it is.
environment: $(if $(shell test -L .env && echo shared),,.env/environment.yml)

.env/environment.yml: environment.yml
	$(if $(CONDA),,$(error install micromamba, mamba or conda first))
	CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true "$(CONDA)" env $(if $(wildcard .env/conda-meta),update,create) \
	  --quiet --prefix "$(CURDIR)/.env" --file environment.yml
	cp environment.yml $@
