package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestExpiryCutoff(t *testing.T) {
	now := time.Date(2027, 1, 7, 16, 0, 0, 0, time.UTC).UnixNano()
	require.Equal(t, time.Date(2025, 1, 7, 0, 0, 0, 0, time.UTC).UnixNano(), ComputeExpiryCutoff(730*24*time.Hour, MaxExpiryStep, now))
	require.Equal(t, series.MinTime, ComputeExpiryCutoff(0, MaxExpiryStep, now))
	require.Equal(t, series.MinTime, ComputeExpiryCutoff(time.Hour, MaxExpiryStep, series.MinTime+1), "the cutoff must not overflow")
}

func TestRetentionRules(t *testing.T) {
	state := NewState(1, 1)
	apply := func(decide Decision) error {
		steps, err := decide(state)
		for _, step := range steps {
			state.Settings = *step.Settings
		}
		return err
	}
	general := series.RetentionRule{RawAge: time.Hour}
	summarized := series.RetentionRule{Prefix: "a/", RawAge: time.Minute, StatisticsWidth: time.Second}
	state.FormatVersion = OldestServedFormatVersion
	require.NoError(t, apply(SetRetention(time.Hour)))
	require.Equal(t, Settings{Retention: time.Hour}, state.Settings, "release 0.4.0 reads this field")
	require.True(t, series.AsError(apply(ChangeRetentionRule(summarized, false))).Retryable())

	state.FormatVersion = FormatVersion5
	require.NoError(t, apply(ChangeRetentionRule(summarized, false)))
	require.Equal(t, []series.RetentionRule{general, summarized}, state.Settings.ListRetentionRules())
	damaged := state.Settings
	damaged.RetentionRules = damaged.RetentionRules[:3]
	require.Empty(t, damaged.ListRetentionRules(), "the general rule must not replace an unreadable one")

	general.StatisticsWidth = time.Minute
	require.NoError(t, apply(ChangeRetentionRule(general, false)))
	require.ErrorContains(t, apply(SetRetention(2*time.Hour)), "delete the statistics")
	require.Equal(t, []series.RetentionRule{general, summarized}, state.Settings.ListRetentionRules())
	require.NoError(t, apply(ChangeRetentionRule(series.RetentionRule{}, true)))
	require.Equal(t, []series.RetentionRule{summarized}, state.Settings.ListRetentionRules())
	for _, invalid := range []series.RetentionRule{
		{RawAge: time.Second}, {RawAge: -time.Hour}, {Prefix: "a/*", RawAge: time.Hour}, {StatisticsWidth: time.Second},
		{RawAge: time.Hour, StatisticsWidth: 7 * time.Second}, {RawAge: time.Hour, StatisticsWidth: time.Second, StatisticsAge: time.Hour},
		{RawAge: time.Hour, StatisticsAge: 2 * time.Hour},
	} {
		require.True(t, series.HasCode(apply(ChangeRetentionRule(invalid, false)), series.CodeInvalid), "%+v", invalid)
	}
	require.NoError(t, apply(SetRetention(0)))
	require.Equal(t, Settings{}, state.Settings)
}
