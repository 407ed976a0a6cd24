package series

import "testing"

// Stored data depends on these results.
func TestIDAndRangeOfANameNeverChange(t *testing.T) {
	id := IDFromName("site/pmu/frequency")
	if actual, expected := id.String(), "c946c2e9-bfb5-54d4-ab1e-f412fd3f3c77"; actual != expected {
		t.Errorf("IDFromName returned %s, expected %s", actual, expected)
	}
	if actual, expected := RangeOf(id, 16384), uint32(13404); actual != expected {
		t.Errorf("RangeOf returned %d, expected %d", actual, expected)
	}
}
