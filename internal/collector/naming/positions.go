package naming

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const (
	// definitionDigitCount is the length of a definition without a hash of positions.
	definitionDigitCount = 8
	// The results of findPositionsOwner. Releases up to 0.5.0 recorded no positions.
	earlierStreams, ownStreams = "earlier", "own"
)

// positionGroup is the channels of one station and kind that only their positions identify.
// A configuration does not say which of them was added or removed, so other positions must give other streams.
type positionGroup struct {
	// stem is the name of the channels without their numbers, and suffix follows the number in the name of a first stream.
	stem, suffix string
	// channelCount includes the other channels of that kind.
	channelCount int
	members      []*channel
	// positions describes the members.
	positions []byte
}

// getPositionsHash returns the part of definition that addPositions has added.
func getPositionsHash(definition string) string {
	return definition[min(len(definition), definitionDigitCount):]
}

// groupByPosition returns groups that point into channels, which is the result of listChannels for config.
func groupByPosition(channels []channel, config *c37118.Config) (groups []positionGroup) {
	addGroup := func(kind string, count int, isMember func(index int) bool) {
		group := positionGroup{channelCount: count}
		for index := range count {
			if member := &channels[index]; isMember(index) {
				group.stem, group.suffix = member.name[:strings.LastIndexByte(member.name, '/')+1]+kind, strings.TrimPrefix(member.key, member.name)
				group.members, group.positions = append(group.members, member), fmt.Appendln(group.positions, index, member.streams[0].Tags["quantity"])
			}
		}
		if channels = channels[count:]; len(group.members) > 0 {
			groups = append(groups, group)
		}
	}
	for _, station := range config.Stations {
		addGroup("phasor", len(station.Phasors), func(index int) bool { return cleanName(station.Phasors[index].Name) == "" })
		addGroup("analog", len(station.Analogs), func(index int) bool { return cleanName(station.Analogs[index].Name) == "" })
		wordCounts := map[string]int{}
		for _, word := range channels[:len(station.Digitals)] {
			wordCounts[word.definition]++
		}
		addGroup("digital", len(station.Digitals), func(index int) bool {
			hasBitName := slices.ContainsFunc(station.Digitals[index][:], func(name string) bool { return cleanName(name) != "" })
			return !hasBitName || wordCounts[channels[index].definition] > 1
		})
	}
	return groups
}

// addPositions appends a hash of the positions of each group to the definitions of its members, unless they continue earlierStreams.
func (r *Resolver) addPositions(ctx context.Context, groups []positionGroup) error {
	getHash := func(group positionGroup) string { return fmt.Sprintf("%08x", uint32(xxhash.Sum64(group.positions))) }
	getKey := func(group positionGroup) string { return group.stem + "//" + getHash(group) } // No stream has this name.
	r.mutex.Lock()
	unknown := slices.DeleteFunc(slices.Clone(groups), func(group positionGroup) bool { return r.definitions[getKey(group)] != "" })
	r.mutex.Unlock()
	var candidates []series.Stream
	for _, group := range unknown {
		candidates = append(candidates, group.listCandidates()...)
	}
	var stored []*series.Stream
	if len(candidates) > 0 {
		var err error
		if stored, err = r.claimStreams(ctx, candidates); err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, group := range unknown {
		count := group.channelCount + 1
		r.definitions[getKey(group)], r.needsSave = group.findPositionsOwner(candidates[:count], stored[:count]), true
		candidates, stored = candidates[count:], stored[count:]
	}
	for _, group := range groups {
		if r.definitions[getKey(group)] == ownStreams {
			for _, member := range group.members {
				member.definition += getHash(group)
			}
		}
	}
	return nil
}

// listCandidates returns the first stream of each position of g, and of the next one, without tags.
func (g positionGroup) listCandidates() (candidates []series.Stream) {
	for index := range g.channelCount + 1 {
		candidates = append(candidates, series.Named(fmt.Sprint(g.stem, index+1, g.suffix)))
	}
	return candidates
}

// findPositionsOwner returns earlierStreams if the stored candidates without a hash of positions are exactly the members of g.
func (g positionGroup) findPositionsOwner(candidates []series.Stream, stored []*series.Stream) string {
	isMember, memberDefinitions := map[string]bool{}, map[string]bool{}
	for _, member := range g.members {
		// A name that another channel has taken has a suffix such as "#2".
		baseName, _, _ := strings.Cut(member.key[len(g.stem):], "#")
		isMember[g.stem+baseName], memberDefinitions[member.definition] = true, true
	}
	for index, candidate := range candidates {
		isEarlier := stored[index] != nil && getPositionsHash(stored[index].Tags[definitionTag]) == ""
		if isEarlier && !isMember[candidate.Name] && strings.HasSuffix(g.stem, "/digital") {
			// Every word has such a name, so only one with the bit names of a member has belonged to g.
			isEarlier = memberDefinitions[stored[index].Tags[definitionTag]]
		}
		if isEarlier != isMember[candidate.Name] {
			return ownStreams
		}
	}
	return earlierStreams
}
