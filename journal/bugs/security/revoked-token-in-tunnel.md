# Writes through a tunnel hung after the revocation of their token

**Found by** an independent model tester.

**Symptom.** A Go client reached an owner only through another node. After a revocation, about 300 writes were still pending 25 s later. Nothing more was stored.

**Cause.** Every refusal of the forwarding node became `unavailable`, also its 401, so the owner was never reached to refuse the token.

**Fix.** The tunnel keeps `unauthorized`.

**Test.** `TestTunnelWithARevokedTokenFailsAsUnauthorized`.
