// Package experiment selects prototypes of the write path, so that each can be timed alone.
// All are off by default. See journal/single-frames.md.
package experiment

import (
	"os"
	"slices"
	"strings"
)

// The prototypes, which PHASORDB_EXPERIMENT lists with commas.
var (
	BlockingLoop           = isEnabled("block")
	NoRelay                = isEnabled("direct")
	EarlyBatches           = isEnabled("early")
	InlineAcknowledgements = isEnabled("inline")
	SingleRecord           = isEnabled("single")
	Regrouping             = isEnabled("regroup")
	ParallelSends          = isEnabled("parallel")
)

func isEnabled(name string) bool {
	return slices.Contains(strings.Split(os.Getenv("PHASORDB_EXPERIMENT"), ","), name)
}
