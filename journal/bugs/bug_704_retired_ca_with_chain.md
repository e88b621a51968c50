# Bug 704: a CA file with a chain retired nothing

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A former recipient kept its access although its `ca.crt` was listed under `retired_ca_certificates`.
- **Cause.** `IsSameCertificate` compared the files' texts.
- **Fix.** It compares the signed content of the first certificates. A former recipient's access ends if a retired certificate has the key of its CA.
- **Tests.** `external_ca_keys.retired_ca_*`.
- **Cost.** A former recipient that once replaced its CA's certificate but kept the key counts as retired.
