# Bug 705: `init --revoke` certified a key from before the revocation

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The key of a pending renewal, which a stolen directory had too, got the new certificate.
- **Cause.** The revocation ignored `requests/`.
- **Fix.** It revokes the request's key and removes the request. Only a repetition that finds no current certificate and a signed request installs that.
- **Tests.** `external_ca_keys.revocation_during_renewal`.
- **Cost.** A repetition before the CA has signed replaces the request again.
