package cluster

import (
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/formernames"
)

const (
	// MinRetention rejects a duration that lacks its unit.
	MinRetention = time.Minute
	// The cutoff advances in steps of 1/expirySteps of the retention, and at most
	// maxExpiryStep, because each step rewrites the left edge of every tree.
	expirySteps   = 64
	maxExpiryStep = 24 * time.Hour
)

// ErrSettingsChanged means that a change depends on settings that were replaced.
var ErrSettingsChanged = errors.New("the cluster's settings have changed")

// Settings are the options that apply to the whole cluster.
type Settings struct {
	Revision int64
	// Retention is the age at which points are deleted, or 0 to keep them.
	Retention time.Duration
	// StoredUndoPeriod is the encoded result of GetUndoPeriod.
	StoredUndoPeriod time.Duration
	// FormerNames is empty until the cluster has listed them. Use State.GetFormerNames.
	FormerNames formernames.Record
	Unknown     UnknownFields
}

// SetRetention changes Settings.Retention.
func SetRetention(retention time.Duration) Decision {
	return func(state *State) ([]Step, error) {
		next := state.Settings
		next.Retention = retention
		if next == state.Settings {
			return nil, nil
		}
		return []Step{{Settings: &next}}, nil
	}
}

// RequireSettings returns decide, restricted so that its steps commit only
// while the cluster has the given settings.
func RequireSettings(settings Settings, decide Decision) Decision {
	return func(state *State) ([]Step, error) {
		steps, err := decide(state)
		if len(steps) > 0 && state.Settings != settings {
			return nil, ErrSettingsChanged
		}
		for index := range steps {
			steps[index].SettingsGuard = &settings
		}
		return steps, err
	}
}

// ComputeExpiryCutoff returns the Unix time in nanoseconds before which points
// have expired, for a positive retention. It uses the earliest of clocks, so one
// correct clock prevents an early deletion.
func ComputeExpiryCutoff(retention time.Duration, clocks []int64) int64 {
	return time.Unix(0, slices.Min(clocks)).Add(-retention).Truncate(min(retention/expirySteps, maxExpiryStep)).UnixNano()
}
