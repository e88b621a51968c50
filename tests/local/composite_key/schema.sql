CREATE TABLE calls (carrier SMALLINT NOT NULL, subscriber VARCHAR, hour INTEGER, is_roaming BOOLEAN NOT NULL,
                    seconds INTEGER NOT NULL);
