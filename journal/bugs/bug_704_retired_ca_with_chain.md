# Bug 704: a CA file with a chain retired nothing

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A former recipient kept its access although its `ca.crt` was listed under `retired_ca_certificates`.
- **Cause.** `IsSameCertificate` compared the files' texts.
- **Fix.** It compares the signed content of the first certificates. A former recipient's access ends if a retired certificate has the key of its CA.
- **Failed attempts.** Comparing the keys of all retired certificates locked out a recipient that had renewed its CA's certificate as a member. Those are now compared by their content.
- **Tests.** `external_ca_keys.retired_ca_*` and `former_recipient_with_renewed_ca`.
- **Cost.** None.
