package synth

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// Kind is the physical quantity of a channel.
type Kind string

// channelType describes one channel of a device. Its signal is
//
//	level + swing*sine(phase) + ramp*sawtooth(phase) + noise + sagGain*level*sagDepth
type channelType struct {
	name, unit    string
	kind          Kind
	level, spread float32 // Each stream's level is within spread of level.
	swing, ramp   float32
	periodSeconds float64
	noise         float32
	sagGain       float32
}

func newPhasorTypes(phase string) []channelType {
	return []channelType{
		{name: "V" + phase + "_MAG", unit: "V", kind: "voltage", level: 7200, spread: 90, swing: 12, periodSeconds: 97, noise: 0.25, sagGain: -1},
		{name: "V" + phase + "_ANG", unit: "deg", kind: "angle", ramp: 180, periodSeconds: 140, noise: 0.002},
		{name: "I" + phase + "_MAG", unit: "A", kind: "current", level: 140, spread: 80, swing: 9, periodSeconds: 41, noise: 0.12, sagGain: 3},
		{name: "I" + phase + "_ANG", unit: "deg", kind: "angle", ramp: 180, periodSeconds: 140, noise: 0.03},
	}
}

// deviceTypes are the 20 channels of a phasor measurement unit.
var deviceTypes = slices.Concat(newPhasorTypes("A"), newPhasorTypes("B"), newPhasorTypes("C"), newPhasorTypes("1"), []channelType{
	{name: "FREQ", unit: "Hz", kind: "frequency", level: 60, swing: 0.02, periodSeconds: 53, noise: 0.0008},
	{name: "ROCOF", unit: "Hz/s", kind: "rocof", noise: 0.02},
	{name: "P", unit: "kW", kind: "power", level: 2900, spread: 1500, swing: 180, periodSeconds: 41, noise: 2, sagGain: 1},
	{name: "Q", unit: "kvar", kind: "power", level: 600, spread: 300, swing: 50, periodSeconds: 67, noise: 1.5, sagGain: 2},
})

// otherTypes are present only if a fleet selects their kinds.
var otherTypes = []channelType{
	{name: "VA_WAVE", unit: "V", kind: "waveform", swing: 10182, periodSeconds: 1.0 / 60, noise: 3},
	{name: "STAT", unit: "flags", kind: "status"},
}

const devicesPerSubstation = 4

// KeyScope selects the streams that share a placement key.
type KeyScope string

// The scopes of placement keys.
const (
	KeyScopeCollector  KeyScope = "collector" // The channels that one call of NewChannels returns.
	KeyScopeSubstation KeyScope = "substation"
	KeyScopeDevice     KeyScope = "device"
)

var keyScopes = []KeyScope{KeyScopeCollector, KeyScopeSubstation, KeyScopeDevice}

// Fleet describes devices with equal channels and one frame rate.
type Fleet struct {
	// Prefix starts the name of every stream.
	Prefix string
	// KeyScope selects the placement keys. By default the streams have none.
	KeyScope KeyScope
	Seed     uint64
	RateHz   int64
	Values   ValueModel
	// Kinds selects the channels of each device. The default is the 20 channels
	// of a phasor measurement unit.
	Kinds []Kind
	// NaNFraction is the fraction of values that are NaN.
	NaNFraction float64
}

// Channel is a stream and the parameters of its values.
type Channel struct {
	Stream series.Stream
	signal signal
}

// Validate returns an error if f names an unknown model or kind.
func (f Fleet) Validate() error {
	if !slices.Contains(valueModels, f.Values) {
		return fmt.Errorf("values=%q, expected one of %q", f.Values, valueModels)
	}
	if f.KeyScope != "" && !slices.Contains(keyScopes, f.KeyScope) {
		return fmt.Errorf("placement_key=%q, expected one of %q", f.KeyScope, keyScopes)
	}
	for _, kind := range f.Kinds {
		if len(Fleet{Kinds: []Kind{kind}}.selectTypes()) == 0 {
			return fmt.Errorf("unknown channel kind %q", kind)
		}
	}
	return nil
}

func (f Fleet) selectTypes() []channelType {
	if len(f.Kinds) == 0 {
		return deviceTypes
	}
	return slices.DeleteFunc(slices.Concat(deviceTypes, otherTypes), func(t channelType) bool { return !slices.Contains(f.Kinds, t.kind) })
}

// NewChannels returns the count channels that start at index first.
func (f Fleet) NewChannels(first, count int) []Channel {
	types := f.selectTypes()
	channels := make([]Channel, 0, count)
	prefix, nameFormat := f.Prefix+"/", "%ssubstation-%03d/pmu-%d/%s"
	switch f.KeyScope {
	case KeyScopeCollector:
		prefix = fmt.Sprintf("%scollector-%d::", prefix, first)
	case KeyScopeSubstation:
		nameFormat = "%ssubstation-%03d::pmu-%d/%s"
	case KeyScopeDevice:
		nameFormat = "%ssubstation-%03d/pmu-%d::%s"
	}
	for index := first; index < first+count; index++ {
		channelType, device := types[index%len(types)], index/len(types)
		substation := device / devicesPerSubstation
		stream := series.Named(fmt.Sprintf(nameFormat, prefix, substation+1, device%devicesPerSubstation+1, channelType.name))
		stream.Tags = map[string]string{"unit": channelType.unit, "kind": string(channelType.kind)}
		channels = append(channels, Channel{Stream: stream, signal: f.newSignal(channelType, index, substation)})
	}
	return channels
}

func (f Fleet) newSignal(t channelType, index, substation int) signal {
	seed := Hash(f.Seed, uint64(index))
	if f.Values == ValuesWalk {
		return signal{seed: seed, level: float32(100 + index%200)}
	}
	level := t.level + t.spread*float32(2*Uniform(seed, 1)-1)
	faultProximity := float32(0.2 + 0.8*Uniform(^f.Seed, uint64(substation)))
	result := signal{
		seed: seed, phase: uint32(seed), level: level, swing: t.swing, ramp: t.ramp, noise: t.noise,
		sag: t.sagGain * level * faultProximity,
	}
	if t.periodSeconds > 0 {
		result.phaseStep = uint32(uint64((1 << 32) / (t.periodSeconds * float64(f.RateHz))))
	}
	return result
}
