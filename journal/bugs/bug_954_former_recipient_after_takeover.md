# Bug 954: a former recipient's retired CA worked again after a takeover

- **Found by** two independent tests of the fixes of bugs 910 and 920, by models.
- **Symptom.** Only the active coordinator's machine had the member file that retired the CA. `doctor` passed, and after a takeover the former recipient read the log and fetched its answer.
- **Cause.** The mirrored withdrawals covered only the running policy's organizations.
- **Fix.** A coordinator with a standby stores the retired CAs and revocations of a former recipient's member file in the mirrored `former_member_keys/`. They are apart from `withdrawn_keys/`, so that they do not affect a readmission.
- **Test.** `passive_files.former_recipient_with_outdated_standby`.
- **Cost.** To undo such a retirement, the stored file must be deleted at both coordinators.
