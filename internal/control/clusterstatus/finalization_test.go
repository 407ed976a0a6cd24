package clusterstatus

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestAutomaticFinalization(t *testing.T) {
	upgraded := FinalizationBlockers{Upgraded: []string{"a", "b"}}
	outdated := FinalizationBlockers{Upgraded: []string{"a"}, Outdated: []string{"b runs the version 0.4.0"}}
	silent := FinalizationBlockers{Upgraded: []string{"a"}, Unreachable: []string{"b"}}
	unconfirmed := FinalizationBlockers{Upgraded: []string{"a", "b"}, Unconfirmed: []string{"b"}}
	stale := FinalizationBlockers{IsStale: true}
	const phaseDuration = 25 * time.Minute
	for name, test := range map[string]struct {
		// Every server is upgraded after the phases.
		phases       []FinalizationBlockers
		holdDuration time.Duration
		expectedTime time.Duration
	}{
		"Upgraded":             {expectedTime: time.Hour},
		"LateUpgrade":          {phases: []FinalizationBlockers{outdated, outdated, outdated}, expectedTime: 135 * time.Minute},
		"Rollback":             {phases: []FinalizationBlockers{upgraded, outdated}, expectedTime: 110 * time.Minute},
		"SilentAfterARollback": {phases: []FinalizationBlockers{upgraded, outdated, silent}, expectedTime: 135 * time.Minute},
		"SilentFromTheStart":   {phases: []FinalizationBlockers{silent, stale}, expectedTime: 110 * time.Minute},
		"LostProbes":           {phases: []FinalizationBlockers{upgraded, silent}, expectedTime: time.Hour},
		"SilentWhenDue":        {phases: []FinalizationBlockers{upgraded, upgraded, silent, stale}, expectedTime: 100 * time.Minute},
		"UnconfirmedWhenDue":   {phases: []FinalizationBlockers{upgraded, upgraded, unconfirmed}, expectedTime: 75 * time.Minute},
		"Held":                 {holdDuration: 3 * time.Hour, expectedTime: 3 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				state, startTime := &cluster.State{FormatVersion: cluster.OldestServedFormatVersion}, time.Now()
				AutomaticFinalization{
					Scheduler: task.System, Delay: time.Hour, GetState: func() *cluster.State { return state },
					FindBlockers: func(context.Context) FinalizationBlockers {
						if index := int(time.Since(startTime) / phaseDuration); index < len(test.phases) {
							return test.phases[index]
						}
						return upgraded
					},
					FinalizeUnlessHeld: func(context.Context) error {
						if time.Since(startTime) >= test.holdDuration {
							state.FormatVersion = cluster.NewestFormatVersion
						}
						return nil
					},
				}.Run(t.Context())
				require.Equal(t, test.expectedTime, time.Since(startTime))
			})
		})
	}
}
