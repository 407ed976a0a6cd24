package main

import (
	"testing"

	"github.com/phasordb/phasordb/internal/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
