# openPDC's parser refused a fragmented CFG-3

**Found by** an independent model tester.

**Symptom.** With 250 stations, the parser of the Grid Solutions Framework (GSF) got no configuration. It requests CFG-3 by default for the 2011 protocol.

**Cause.** The standard gives each fragment a CRC. GSF joins the fragments with those bytes, and checks only the last CRC, over all of them.

**Fix.** One sequence of bytes now satisfies both rules. A fragment ends before a name, and its CRC is that name's length plus 2, and a space, so GSF reads the name after two bytes that it trims. The last CRC is right for its fragment and for the whole. The low 16 bits of each fragment's FRACSEC are chosen to give those CRCs.
Rejected: GSF's own form, which fails the standard's check; an option, which leaves the default broken; and a CFG-2 beside the fragments, which not every output has.

**Cost.** The fragments' times differ by less than one period. If no name of a fragment has at most 32 bytes, GSF shows one name with an extra character.

**Test.** `TestPortableFragmentsAreValidUnderBothRules`.
