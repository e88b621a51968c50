# Bug 703: a revoked key connected with a re-encoded certificate

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** Under an ECDSA CA, the signature (r, n - s) gave a revoked certificate another fingerprint.
- **Cause.** A revocation named the SHA-256 of the whole certificate, whose signature is malleable.
- **Fix.** `init --revoke` also lists the SHA-256 of the public key. For existing entries, `IsRevoked` tries each signature that can be derived without the CA's key: the negated one for ECDSA, and one with leading zeros for RSA.
- **Tests.** `external_ca_keys.revocation_covers_each_certificate_of_the_key` and `certificate_fingerprint_covers_negated_signature`.
- **Cost.** Two entries in the member file for each certificate.
