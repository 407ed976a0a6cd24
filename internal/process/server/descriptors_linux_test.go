package server

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReserveDescriptorsGrowsTheTable(t *testing.T) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil || limit.Cur < reservedDescriptorCount {
		t.Skipf("RLIMIT_NOFILE=%d err=%v", limit.Cur, err)
	}
	reserveDescriptors()
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	_, field, _ := strings.Cut(string(status), "FDSize:")
	var size int
	if _, err := fmt.Sscan(field, &size); err != nil || size < reservedDescriptorCount {
		t.Errorf("FDSize=%d err=%v, expected at least %d", size, err, reservedDescriptorCount)
	}
}
