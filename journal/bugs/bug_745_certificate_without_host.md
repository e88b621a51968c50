# Bug 745: a renewal installed a certificate without its alternative name

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** `init` and `doctor` succeeded, and PostgreSQL clients could no longer verify the coordinator.
- **Cause.** `init` checked the subject, the issuer and the purposes, but not the host.
- **Fix.** It refuses a certificate that lacks the alternative name of its request.
- **Tests.** `external_ca_keys.certificate_without_alternative_name`.
- **Cost.** None.
