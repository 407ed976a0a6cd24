package cluster

import "github.com/phasordb/phasordb/internal/platform/ownids"

// AddOwnIDs unites Settings.OwnIDs with added. It has no effect before format version 6.
func AddOwnIDs(added ownids.Set) Decision {
	return func(state *State) ([]Step, error) {
		next := state.Settings
		if next.OwnIDs = next.OwnIDs.Unite(added); next.OwnIDs == state.Settings.OwnIDs || !state.Permits(FormatVersion6) {
			return nil, nil
		}
		return []Step{{Settings: &next}}, nil
	}
}
