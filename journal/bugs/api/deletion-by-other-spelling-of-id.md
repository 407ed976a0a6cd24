# A deletion by an ID in upper case was refused

**Found by** an independent model tester, before a release had the [comparison of names](former-name-changes-successor.md).

**Symptom.** A deletion with `id=` got `invalid` if the UUID was in upper case or had no hyphens. Queries and release 0.5.0 accept those spellings.

**Cause.** The text of the parameter stands in for the name, and the owner recognizes only the canonical form as no name.

**Fix.** The gateway and `phasordb delete` send the canonical form. Those of release 0.5.0 still need it from their users, once the owner is upgraded.

**Test.** `TestNames/SpellingOfID`.
