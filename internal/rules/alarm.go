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
	// SampleTime is that of the last sample that counted. A change of an earlier one needs a revision.
	SampleTime int64 `json:"sample_time"`
	// flaggedTime is that of the latest flagged status word of a revision. A live job reads the words since SampleTime instead.
	flaggedTime int64
	// ViolationStart is the start of the uninterrupted violation that includes SampleTime, or 0.
	ViolationStart int64 `json:"violation_start,omitempty"`
	IsRaised       bool  `json:"is_raised,omitempty"`
	// Condition is a hash of what the violation refers to. Release 0.5.0 stored none.
	Condition uint64 `json:"condition,omitempty"`
	// ConditionStart is the time from which samples count for a violation.
	ConditionStart int64 `json:"condition_start,omitempty"`
	// Definition is a hash of all that the history depends on, and HistoryStart the time from which that is complete.
	Definition   uint64 `json:"definition,omitempty"`
	HistoryStart int64  `json:"history_start,omitempty"`
	// WithdrawalCount counts the calls of recordWithdrawal, and WithdrawnEnd follows the times of all.
	WithdrawalCount uint32 `json:"withdrawal_count,omitempty"`
	WithdrawnEnd    int64  `json:"withdrawn_end,omitempty"`
}

// recordWithdrawal gives the transitions that are found again up to lastTime other IDs, because a receiver ignores a known one.
func (s *alarmState) recordWithdrawal(lastTime int64) {
	s.WithdrawalCount, s.WithdrawnEnd = s.WithdrawalCount+1, max(s.WithdrawnEnd, lastTime+1)
}

// assignGeneration returns a transition that was just found.
func (s *alarmState) assignGeneration(found transition) transition {
	if found.Time < s.WithdrawnEnd {
		found.generation = s.WithdrawalCount
	}
	return found
}

// applyCondition ends a violation of another expression or threshold than that of alarm, and the history of another definition.
func (s alarmState) applyCondition(alarm *instance) alarmState {
	threshold := cmp.Or(alarm.rule.Below, alarm.rule.Above)
	condition := xxhash.Sum64(fmt.Appendln(nil, alarm.fingerprint, alarm.rule.Below != nil, *threshold))
	if s.Condition != 0 && s.Condition != condition {
		s.ViolationStart, s.ConditionStart = 0, s.SampleTime+1
	}
	definition := xxhash.Sum64(fmt.Appendln(nil, condition, *alarm.rule.Clear, alarm.rule.delay))
	if s.Definition != definition {
		s.HistoryStart = s.SampleTime + 1
	}
	s.Condition, s.Definition = condition, definition
	return s
}

// restartAfter returns a state for which only the samples after sampleTime count. Its history is empty.
func (s alarmState) restartAfter(sampleTime int64) alarmState {
	s.SampleTime, s.ConditionStart, s.HistoryStart, s.ViolationStart = sampleTime, sampleTime+1, sampleTime+1, 0
	return s
}

// getViolationSpan returns how far the samples extend that decide whether a violation has lasted for the delay.
func (r *Rule) getViolationSpan() time.Duration {
	if r.delay == 0 {
		return 0
	}
	return r.delay + max(maxGap, r.delay)
}

// needsEarlierFlags reports whether the result of samples, which a job has read from start on, depends on the flags between SampleTime and start.
func (s alarmState) needsEarlierFlags(rule *Rule, samples series.Points, start int64) bool {
	return rule.delay > 0 && !s.IsRaised && s.ViolationStart != 0 && start > s.SampleTime+1 &&
		len(samples.Times) > 0 && rule.isViolation(samples.Values[0]) && samples.Times[0]-s.SampleTime <= int64(max(maxGap, rule.delay))
}

// applySamples returns the next state. samples are the confirmed ones after SampleTime, and flaggedTimes the times of flagged words, both in order.
func (s alarmState) applySamples(rule *Rule, samples series.Points, flaggedTimes []int64) (_ alarmState, transitions []transition) {
	for index, sampleTime := range samples.Times {
		flaggedCount, _ := slices.BinarySearch(flaggedTimes, sampleTime)
		followsFlag := flaggedCount > 0 && flaggedTimes[flaggedCount-1] > s.SampleTime || s.flaggedTime > s.SampleTime && s.flaggedTime < sampleTime
		value := samples.Values[index]
		if !rule.isViolation(value) {
			s.ViolationStart = 0
		} else if s.ViolationStart == 0 || followsFlag || sampleTime-s.SampleTime > int64(max(maxGap, rule.delay)) {
			s.ViolationStart = sampleTime
		}
		s.SampleTime = sampleTime
		if s.IsRaised && rule.isRecovery(value) || !s.IsRaised && s.ViolationStart != 0 && sampleTime-s.ViolationStart >= int64(rule.delay) {
			s.IsRaised = !s.IsRaised
			transitions = append(transitions, transition{Point: series.Point{Time: sampleTime, Value: value}, isRaised: s.IsRaised})
		}
	}
	if len(flaggedTimes) > 0 {
		s.flaggedTime = flaggedTimes[len(flaggedTimes)-1]
	}
	return s, transitions
}
