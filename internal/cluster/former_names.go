package cluster

import "github.com/phasordb/phasordb/internal/platform/formernames"

// GetFormerNames returns the record by which nodes and clients resolve names in s.
func (s *State) GetFormerNames() formernames.Record {
	if s.Settings.FormerNames == "" && s.Permits(FormatVersion5) {
		return formernames.InProgress
	}
	return s.Settings.FormerNames
}

// SetFormerNames ends the phase formernames.Listing. It has no effect in another phase.
func SetFormerNames(record formernames.Record) Decision {
	return func(state *State) ([]Step, error) {
		if state.GetFormerNames() != formernames.InProgress {
			return nil, nil
		}
		next := state.Settings
		next.FormerNames = record
		return []Step{{Settings: &next}}, nil
	}
}

// AddNameFeatures adds features to the record. It has no effect before the phase formernames.Listed.
func AddNameFeatures(features formernames.Features) Decision {
	return func(state *State) ([]Step, error) {
		next := state.Settings
		if next.FormerNames.MayHave(features) {
			return nil, nil
		}
		next.FormerNames = next.FormerNames.WithFeatures(features)
		return []Step{{Settings: &next}}, nil
	}
}

func encodeReservedNames(names []string) formernames.Record {
	if len(names) == 0 {
		return ""
	}
	return formernames.None.WithNames(names)
}

// ReserveNames replaces the ReservedNames of base, which must be the present settings.
func ReserveNames(base Settings, names []string) Decision {
	return RequireSettings(base, func(state *State) ([]Step, error) {
		next := state.Settings
		if next.ReservedNames = encodeReservedNames(names); next == state.Settings {
			return nil, nil
		}
		return []Step{{Settings: &next}}, nil
	})
}

// AddReservedNames adds some of the ReservedNames of base to the record, and ends the reservation of the others. base must be the present settings.
func AddReservedNames(base Settings, names []string) Decision {
	if len(names) == 0 {
		return ReserveNames(base, nil)
	}
	return RequireSettings(base, func(state *State) ([]Step, error) {
		next := state.Settings
		if next.FormerNames.MayHave(formernames.AddedNames) {
			return nil, nil
		}
		next.FormerNames, next.ReservedNames = next.FormerNames.WithNames(names).WithFeatures(formernames.AddedNames), encodeReservedNames(names)
		return []Step{{Settings: &next}}, nil
	})
}
