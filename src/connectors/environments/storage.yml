name: tercet-storage
channels:
  - conda-forge
  - nodefaults
dependencies:
  - python=3.12
  - boto3=1.43
  - deltalake=1.5
  - pyarrow=25
