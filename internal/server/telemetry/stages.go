package telemetry

import "meridian.example/meridian/ledger"

// Stage is a step of a round.
type Stage string

// The stages, in order.
const (
	StageCollect    Stage = "collect"
	StageAudit      Stage = "audit"
	StageContribute Stage = "contribute"
	StageSelect     Stage = "select"
	StageReduce     Stage = "reduce"
	StageCombine    Stage = "combine"
	StageSupply     Stage = "supply"
	StageOrder      Stage = "order"
	StageDecrypt    Stage = "decrypt"
	StageCertify    Stage = "certify"
	StageRelease    Stage = "release"
)

// Stages lists the stages in order.
var Stages = []Stage{
	StageCollect, StageAudit, StageContribute, StageSelect, StageReduce, StageCombine, StageSupply, StageOrder, StageDecrypt, StageCertify, StageRelease,
}

// StageObserver is called when stage of round has just ended. It runs on the round's critical
// path and concurrently with itself, so it must not block.
type StageObserver func(stage Stage, round uint64)

// RecordStage records that stage of round has just ended.
func (r *Recorder) RecordStage(stage Stage, configuration *ledger.Configuration, round uint64) {
	elapsed := r.clock.Now().Sub(configuration.RoundStart(round))
	r.stageSeconds.WithLabelValues(string(stage), r.formatOwnGroup()).Observe(elapsed.Seconds())
	r.Logger.Debug("stage ended", "round", round, "stage", stage, "elapsed_ms", elapsed.Milliseconds())
	if r.StageObserver != nil {
		r.StageObserver(stage, round)
	}
}

// RecordArrival records that the result of stage has just arrived from group.
func (r *Recorder) RecordArrival(stage Stage, group uint8, configuration *ledger.Configuration, round uint64) {
	r.arrivalSeconds.WithLabelValues(string(stage), r.formatGroup(group)).Observe(r.clock.Now().Sub(configuration.RoundStart(round)).Seconds())
}
