//go:build e2e

package etcdmember

import (
	"testing"

	"github.com/phasordb/phasordb/test/clustertest"
)

// The elections of these tests have time limits, so they reserve CPUs as a cluster does.
func TestMain(m *testing.M) { clustertest.Main(m) }
