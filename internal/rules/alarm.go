package rules

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/series"
)

// A violation is interrupted by a gap that is longer than both maxGap and the delay of its rule.
const maxGap = 10 * time.Second

// alarmState is the result of the samples of an alarm up to SampleTime.
type alarmState struct {
	// SampleTime is that of the last sample that counted. Earlier samples are ignored.
	SampleTime int64 `json:"sample_time"`
	// FlaggedTime is that of the latest flagged status word.
	FlaggedTime int64 `json:"flagged_time,omitempty"`
	// ViolationStart is the start of the uninterrupted violation that includes SampleTime, or 0.
	ViolationStart int64 `json:"violation_start,omitempty"`
	IsRaised       bool  `json:"is_raised,omitempty"`
	// Condition is a hash of what the violation refers to. Release 0.5.0 stored none.
	Condition uint64 `json:"condition,omitempty"`
}

// applyCondition ends a violation of another expression or threshold than that of alarm.
func (s alarmState) applyCondition(alarm *instance) alarmState {
	threshold := cmp.Or(alarm.rule.Below, alarm.rule.Above)
	condition := xxhash.Sum64(fmt.Appendln(nil, alarm.fingerprint, alarm.rule.Below != nil, *threshold))
	if s.Condition != 0 && s.Condition != condition {
		s.ViolationStart = 0
	}
	s.Condition = condition
	return s
}

// transition is the sample at which an alarm is raised or cleared.
type transition struct {
	series.Point
	isRaised bool
}

// applySamples returns the next state. samples are the confirmed ones after SampleTime, and flaggedTimes the times of flagged words, both in order.
func (s alarmState) applySamples(rule *Rule, samples series.Points, flaggedTimes []int64) (_ alarmState, transitions []transition) {
	for index, sampleTime := range samples.Times {
		flaggedCount, _ := slices.BinarySearch(flaggedTimes, sampleTime)
		followsFlag := flaggedCount > 0 && flaggedTimes[flaggedCount-1] > s.SampleTime || s.FlaggedTime > s.SampleTime && s.FlaggedTime < sampleTime
		value := samples.Values[index]
		if !rule.isViolation(value) {
			s.ViolationStart = 0
		} else if s.ViolationStart == 0 || followsFlag || sampleTime-s.SampleTime > int64(max(maxGap, rule.delay)) {
			s.ViolationStart = sampleTime
		}
		s.SampleTime = sampleTime
		if s.IsRaised && rule.isRecovery(value) || !s.IsRaised && s.ViolationStart != 0 && sampleTime-s.ViolationStart >= int64(rule.delay) {
			s.IsRaised = !s.IsRaised
			transitions = append(transitions, transition{series.Point{Time: sampleTime, Value: value}, s.IsRaised})
		}
	}
	if len(flaggedTimes) > 0 {
		s.FlaggedTime = flaggedTimes[len(flaggedTimes)-1]
	}
	return s, transitions
}
