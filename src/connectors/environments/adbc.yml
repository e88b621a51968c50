name: tercet-adbc
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.10
  - adbc-driver-manager=0.11
  - libadbc-driver-postgresql=0.11
  - pyarrow=24
