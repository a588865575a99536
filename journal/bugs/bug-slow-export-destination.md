# A slow destination got one batch for ever, and a hung one a late alarm

**Found by** a model-made tester, on real processes.

**Symptom.** A syslog server that read 100 messages a second got the first 2,000 again and again. A webhook that never answered raised `export_failed` after 70 s.

**Cause.** The batch had a fixed size, which needed longer than the timeout. The alarm counted attempts instead of time.

**Fix.** A failure halves the batch, and a full batch that is confirmed within 2 s doubles it. The first failure after about 8 s raises the alarm.

**Cost.** After an outage, the batch needs up to 11 confirmations to regain its size.

**Tests.** `ExportTest.destinationThatFailsOnLargeBatchesGetsSmallerOnes` and `firstTimeoutOfADestinationRaisesAnAlarm`.
