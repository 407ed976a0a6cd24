package c37118

import (
	"reflect"
	"slices"
)

// CountChangesSince returns the largest increase of a station's CFGCNT since the configuration earlier.
func (c *Config) CountChangesSince(earlier *Config) (changeCount int) {
	type identity struct {
		name   string
		idCode uint16
	}
	earlierCounts := map[identity]uint16{}
	for _, station := range earlier.Stations {
		earlierCounts[identity{station.Name, station.IDCode}] = station.ChangeCount
	}
	for _, station := range c.Stations {
		if earlierCount, exists := earlierCounts[identity{station.Name, station.IDCode}]; exists {
			changeCount = max(changeCount, int(station.ChangeCount-earlierCount))
		}
	}
	return changeCount
}

// IsEquivalent reports whether two configurations differ at most in CFGCNT and the locations, which can follow a GPS receiver.
func (c *Config) IsEquivalent(other *Config) bool {
	return c.TimeBase == other.TimeBase && c.DataRate == other.DataRate && slices.EqualFunc(c.Stations, other.Stations, func(first, second Station) bool {
		first.ChangeCount = second.ChangeCount
		first.Latitude, first.Longitude, second.Latitude, second.Longitude = 0, 0, 0, 0
		return reflect.DeepEqual(first, second)
	})
}
