name: tercet-iceberg
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.13
  - pyiceberg=0.11
  - pyarrow=25
  - sqlalchemy=2.1
