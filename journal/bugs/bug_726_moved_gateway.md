# Bug 726: a member that joined by a vote ignored a moved gateway

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** It dialed the old gateway after it had saved the new member file.
- **Cause.** `policy show -o` copies `gateway_address` into the federation file, which took precedence. The same held for `standby_address`.
- **Fix.** For one coordinator address, the member file's two values take precedence. That also repairs the files that earlier releases wrote. `init` warns if the `traefik.toml` that it keeps lacks the new address.
- **Tests.** `copied_policy_files.member_file_removes_copied_gateway`.
- **Cost.** An intended override of either key belongs in the local member file.
